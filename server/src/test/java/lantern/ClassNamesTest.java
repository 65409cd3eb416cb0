package lantern;

import static java.util.stream.Collectors.groupingBy;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A name in a stack trace, a log or a design note should lead to one file. */
class ClassNamesTest {
  @Test
  void noTwoClassesOfAnyModuleShareAName() throws IOException {
    var sources = new ArrayList<Path>();
    for (String module : List.of("server", "outbox", "lab", "clients/java")) {
      try (var files = Files.walk(Path.of("..", module, "src"))) {
        files.filter(file -> file.toString().matches(".*/[A-Z]\\w*\\.java")).forEach(sources::add);
      }
    }
    var byName = sources.stream().collect(groupingBy(Path::getFileName));

    assertEquals(List.of(), byName.values().stream().filter(same -> same.size() > 1).toList());
  }
}
