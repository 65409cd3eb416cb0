package lantern.node.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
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
    Object statefulSet = document("StatefulSet");
    Object replica = ((List<?>) at(statefulSet, "spec.template.spec.containers")).getFirst();

    assertNull(at(statefulSet, "spec.updateStrategy"), "the default takes one pod at a time");
    assertEquals("/votez", at(replica, "startupProbe.httpGet.path"));
    assertTrue(at(replica, "lifecycle.preStop.exec.command").toString().contains("GET /stopz"));
    assertTrue(
        at(statefulSet, "spec.template.metadata").toString().contains("safe-to-evict=false"));
    String processors = "-XX:ActiveProcessorCount=" + at(replica, "resources.requests.cpu");
    assertTrue(at(replica, "env").toString().contains(processors));
  }

  @Test
  void theRollbackGuardHasAVolumeOfItsOwnThatOutlivesThePod() throws IOException {
    Object statefulSet = document("StatefulSet");
    Object replica = ((List<?>) at(statefulSet, "spec.template.spec.containers")).getFirst();

    Object place = at(itemWith(at(replica, "env"), "name", "CACHE_DIRECTORY"), "value");
    Object volume = at(itemWith(at(replica, "volumeMounts"), "mountPath", place), "name");

    itemWith(at(statefulSet, "spec.volumeClaimTemplates"), "metadata.name", volume);
    assertFalse(at(replica, "args").toString().contains("--data=" + place));
  }

  @Test
  void onlyAJobThatIsKeptOrdersTheRegionToForm() throws IOException {
    Object job = document("Job");
    Object form = ((List<?>) at(job, "spec.template.spec.containers")).getFirst();
    Object pod = at(document("StatefulSet"), "spec.template");

    assertEquals("form", ((List<?>) at(form, "args")).getFirst());
    assertFalse(at(form, "args").toString().contains("--accept-loss"));
    assertNull(at(job, "spec.ttlSecondsAfterFinished"), "the next apply would run it again");
    assertNotEquals(at(pod, "metadata.labels.app"), at(job, "spec.template.metadata.labels.app"));
    assertNull(at(pod, "spec.initContainers"));
    assertFalse(pod.toString().matches("(?s).*(--form|LANTERN_FORM).*"));
  }

  private static Object document(String kind) throws IOException {
    String manifest = Files.readString(Path.of("../deploy/kubernetes/lantern.yaml"));
    return itemWith(new Yaml().loadAll(manifest), "kind", kind);
  }

  private static Object itemWith(Object items, String path, Object value) {
    return StreamSupport.stream(((Iterable<?>) items).spliterator(), false)
        .filter(item -> value.equals(at(item, path)))
        .findFirst()
        .orElseThrow(() -> new AssertionError("nothing has " + path + " " + value));
  }

  private static Object at(Object node, String path) {
    for (String key : path.split("\\.", -1)) node = ((Map<?, ?>) node).get(key);
    return node;
  }
}
