package lantern.node.server;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import lantern.base.cluster.Region;
import lantern.replication.fence.FormerFence;
import lantern.replication.fence.FormerFence.Row;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FormerFenceFileTest {
  private static final String OF_0_8 =
      """
      {"replaced":[{"home":"lisbon","tenure":-9223372036854775808,"epoch":-5,"machines":["lisbon-1"],"fenced":[]}],
      "heirs":[{"home":"lisbon","tenure":8,"epoch":7,"machines":["lisbon-1"],"fenced":[]}],
      "found":[],"places":[{"tenure":8,"voter":"lisbon-1","address":"lisbon-1:7400"}],
      "footing":{"aside_tenure":0,"is_copy":false,"is_suspect":false}}
      """;
  private static final Region LISBON = new Region("lisbon");
  private static final FormerFence DECIDED =
      new FormerFence(List.of(new Row(LISBON, Long.MIN_VALUE)), List.of(new Row(LISBON, 8)));

  @TempDir Path folder;

  @Test
  void itReadsWhatTheLastReleaseDecided() throws IOException {
    Files.writeString(folder.resolve("fence"), OF_0_8);

    assertEquals(DECIDED, new FormerFenceFile(folder).former());
    assertFalse(new FormerFenceFile(folder).isDoubted());
  }

  @Test
  void aCopyIsStillDoubtedByTheNextProcess() throws IOException {
    Files.writeString(folder.resolve("fence"), OF_0_8);

    new FormerFenceFile(folder).noteCopy();

    assertEquals(DECIDED, new FormerFenceFile(folder).former());
    assertTrue(new FormerFenceFile(folder).isDoubted());
  }

  @Test
  void whatAMovedFolderLearnsAgainIsBelievedByTheNextProcess() throws IOException {
    Files.writeString(folder.resolve("fence"), OF_0_8);
    var file = new FormerFenceFile(folder);
    file.noteCopy();

    file.save(DECIDED);

    assertEquals(DECIDED, new FormerFenceFile(folder).former());
    assertFalse(new FormerFenceFile(folder).isDoubted());
  }

  @Test
  void aReadThatFailsIsNotTakenForAnEmptyRecord() throws IOException {
    Files.createDirectory(folder.resolve("fence"));

    assertThrows(IOException.class, () -> new FormerFenceFile(folder));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "null", "{}", "{\"replaced\":[{}],\"heirs\":[null]}", "{\"repl"})
  void aDamagedFileSaysNothing(String text) throws IOException {
    Files.writeString(folder.resolve("fence"), text);

    assertEquals(FormerFence.NONE, new FormerFenceFile(folder).former());
  }
}
