package lantern.node.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.StreamSupport;
import org.junit.jupiter.api.Test;
import org.yaml.snakeyaml.Yaml;

/**
 * The manifest must roll in the steps that the simulator's {@code RolloutTest} shows to be safe.
 */
class KubernetesManifestTest {
  @Test
  void aRolloutTakesNoPodUntilTheLastOneVotesAndThisOneCanBeSpared() throws IOException {
    String manifest = Files.readString(Path.of("../deploy/kubernetes/lantern.yaml"));
    Object statefulSet =
        StreamSupport.stream(new Yaml().loadAll(manifest).spliterator(), false)
            .filter(document -> "StatefulSet".equals(at(document, "kind")))
            .findFirst()
            .orElseThrow();
    Object replica = ((List<?>) at(statefulSet, "spec.template.spec.containers")).getFirst();

    assertNull(at(statefulSet, "spec.updateStrategy"), "the default takes one pod at a time");
    assertEquals("/votez", at(replica, "startupProbe.httpGet.path"));
    assertTrue(at(replica, "lifecycle.preStop.exec.command").toString().contains("GET /stopz"));
    assertTrue(
        at(statefulSet, "spec.template.metadata").toString().contains("safe-to-evict=false"));
    String processors = "-XX:ActiveProcessorCount=" + at(replica, "resources.requests.cpu");
    assertTrue(at(replica, "env").toString().contains(processors));
  }

  private static Object at(Object node, String path) {
    for (String key : path.split("\\.", -1)) node = ((Map<?, ?>) node).get(key);
    return node;
  }
}
