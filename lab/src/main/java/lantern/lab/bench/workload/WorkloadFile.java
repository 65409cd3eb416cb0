package lantern.lab.bench.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import lantern.base.config.ConfigException;
import org.yaml.snakeyaml.LoaderOptions;
import org.yaml.snakeyaml.Yaml;
import org.yaml.snakeyaml.constructor.SafeConstructor;
import org.yaml.snakeyaml.error.YAMLException;

/** Reads a workload: the defaults, then the file, then changes such as {@code publish.rate=50}. */
public final class WorkloadFile {
  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .build();

  private WorkloadFile() {}

  public static Workload parse(String yaml, List<String> changes) {
    try {
      ObjectNode settings = tree(defaults());
      overlay(settings, tree(yaml));
      for (String change : changes) overlay(settings, tree(asYaml(change)));
      return MAPPER.convertValue(settings, Workload.class);
    } catch (IllegalArgumentException | YAMLException e) {
      String cause =
          e.getCause() instanceof JsonMappingException mapping
              ? mapping.getOriginalMessage() + ", in " + mapping.getPathReference()
              : e.getMessage();
      throw new ConfigException("bad workload: " + cause);
    }
  }

  private static String asYaml(String change) {
    int equals = change.indexOf('=');
    if (equals < 1) throw new IllegalArgumentException(change + " is not SETTING=VALUE");
    String path = change.substring(0, equals);
    String closing = "}".repeat((int) path.chars().filter(c -> c == '.').count());
    return path.replace(".", ": {") + ": " + change.substring(equals + 1) + closing;
  }

  private static void overlay(ObjectNode base, ObjectNode changes) {
    for (var change : changes.properties()) {
      if (base.get(change.getKey()) instanceof ObjectNode inner
          && change.getValue() instanceof ObjectNode innerChanges) {
        overlay(inner, innerChanges);
      } else {
        base.set(change.getKey(), change.getValue());
      }
    }
  }

  private static ObjectNode tree(String yaml) {
    var options = new LoaderOptions();
    options.setAllowDuplicateKeys(false);
    Object loaded = new Yaml(new SafeConstructor(options)).load(yaml);
    if (loaded == null) return MAPPER.createObjectNode();
    ObjectNode tree = MAPPER.convertValue(loaded, ObjectNode.class);
    refuseBlanks(tree);
    return tree;
  }

  /** They would be read as 0. */
  private static void refuseBlanks(JsonNode node) {
    for (var member : node.properties()) {
      if (member.getValue().isNull())
        throw new IllegalArgumentException(member.getKey() + " has no value");
    }
    node.forEach(WorkloadFile::refuseBlanks);
  }

  private static String defaults() {
    try (var in = Objects.requireNonNull(Workload.class.getResourceAsStream("defaults.yaml"))) {
      return new String(in.readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
