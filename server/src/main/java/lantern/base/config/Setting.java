package lantern.base.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Function;
import org.yaml.snakeyaml.Yaml;
import org.yaml.snakeyaml.error.MarkedYAMLException;
import org.yaml.snakeyaml.error.YAMLException;
import org.yaml.snakeyaml.nodes.MappingNode;
import org.yaml.snakeyaml.nodes.Node;
import org.yaml.snakeyaml.nodes.NodeTuple;
import org.yaml.snakeyaml.nodes.ScalarNode;
import org.yaml.snakeyaml.nodes.SequenceNode;
import org.yaml.snakeyaml.reader.UnicodeReader;

/**
 * A value in a YAML file that knows its name and line. Scalars are taken as written, so a region
 * called {@code no} or {@code 010} keeps its name.
 *
 * @param name the dotted path from the top, which itself has none
 */
record Setting(Path file, int line, String name, Node node) {
  static Setting load(Path file) {
    try {
      return parse(file, SmallFiles.read(file));
    } catch (IOException e) {
      throw new ConfigException(file + ": " + e.getMessage());
    }
  }

  /**
   * @param file only names the text in errors
   */
  static Setting parse(Path file, byte[] content) {
    try {
      var text = new UnicodeReader(new ByteArrayInputStream(content));
      Node top = new Yaml().compose(text);
      if (top == null) throw new ConfigException(file + ": is empty; `lantern init` writes one");
      return new Setting(file, lineOf(top), "", top);
    } catch (MarkedYAMLException e) {
      String context =
          e.getContextMark() == null
              ? ""
              : " (" + e.getContext() + " from line " + (e.getContextMark().getLine() + 1) + ")";
      throw new ConfigException(
          "%s:%d: not valid YAML: %s%s%s"
              .formatted(
                  file,
                  e.getProblemMark().getLine() + 1,
                  e.getProblem(),
                  context,
                  noBreakSpaceIn(content)));
    } catch (YAMLException | NumberFormatException e) {
      boolean badBytes = e.getCause() instanceof CharacterCodingException;
      throw new ConfigException(
          file + ": not valid YAML: " + (badBytes ? "not UTF-8 text" : e.getMessage()));
    }
  }

  /** Text that is pasted from a web page may have one, and it looks like any other space. */
  private static String noBreakSpaceIn(byte[] content) {
    String text = new String(content, UTF_8);
    int at = text.indexOf('\u00a0');
    if (at < 0) return "";
    long line = text.substring(0, at + 1).lines().count();
    return "; line " + line + " has a no-break space, so type a plain one in its place";
  }

  String where() {
    return file + ":" + line + (name.isEmpty() ? "" : ": " + name);
  }

  ConfigException mistake(String cause) {
    return new ConfigException(where() + ": " + cause);
  }

  boolean is(String word) {
    return node instanceof ScalarNode scalar && scalar.getValue().equals(word);
  }

  boolean isMap() {
    return node instanceof MappingNode;
  }

  String text() {
    if (!(node instanceof ScalarNode scalar)) throw mistake("expected one value");
    if (scalar.getValue().isEmpty()) throw mistake("has no value");
    return scalar.getValue();
  }

  <T> T as(Function<String, T> parser) {
    return parse(text(), parser);
  }

  <T> T parse(String text, Function<String, T> parser) {
    try {
      return parser.apply(text);
    } catch (IllegalArgumentException e) {
      throw mistake(String.valueOf(e.getMessage()));
    }
  }

  List<Setting> items() {
    if (!(node instanceof SequenceNode list)) throw mistake("expected a list");
    return list.getValue().stream()
        .map(item -> new Setting(file, lineOf(item), name, item))
        .toList();
  }

  SequencedMap<String, Setting> entries() {
    if (!(node instanceof MappingNode map)) throw mistake("expected `name: value` pairs");
    var entries = new LinkedHashMap<String, Setting>();
    for (NodeTuple pair : map.getValue()) {
      int keyLine = lineOf(pair.getKeyNode());
      String key = new Setting(file, keyLine, name, pair.getKeyNode()).text();
      String path = name.isEmpty() ? key : name + "." + key;
      var entry = new Setting(file, keyLine, path, pair.getValueNode());
      Setting earlier = entries.put(key, entry);
      if (earlier != null) throw entry.mistake("is already set on line " + earlier.line());
    }
    return entries;
  }

  /** Refuses any entry but these. */
  void allowOnly(String... known) {
    entries()
        .forEach(
            (key, entry) -> {
              if (!List.of(known).contains(key)) {
                throw entry.mistake("unknown setting; " + Spelling.hint(key, List.of(known)));
              }
            });
  }

  Optional<Setting> find(String key) {
    return Optional.ofNullable(entries().get(key));
  }

  Setting get(String key) {
    return find(key).orElseThrow(() -> mistake(key + " is missing"));
  }

  private static int lineOf(Node node) {
    return node.getStartMark().getLine() + 1;
  }
}
