package lantern.node.server;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.topic.Epoch;
import lantern.replication.fence.FenceMemory;
import lantern.replication.fence.Footing;
import lantern.replication.fence.Place;
import lantern.replication.fence.Sighting;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FenceFileTest {
  private static final List<ReplicaId> IDS = List.of(new ReplicaId("lisbon-1"));
  private static final FenceMemory MEMORY =
      new FenceMemory(
          List.of(new Sighting(new Region("lisbon"), Long.MIN_VALUE, new Epoch(-5), IDS, IDS)),
          List.of(new Sighting(new Region("lisbon"), 8, new Epoch(7), IDS, List.of())),
          List.of(new Sighting(new Region("lisbon"), Long.MAX_VALUE, new Epoch(6), IDS, List.of())),
          List.of(new Place(Long.MAX_VALUE, IDS.getFirst(), "lisbon-1:7400")),
          new Footing(-7, true, true));

  @TempDir Path folder;

  @Test
  void theNextProcessReadsWhatWasSaved() throws IOException {
    assertEquals(MEMORY, new FenceFile(folder.resolve("fence")).save(MEMORY));

    assertEquals(MEMORY, new FenceFile(folder.resolve("fence")).read());
  }

  @Test
  void aCopyIsNotedAndTheRestIsKept() throws IOException {
    new FenceFile(folder.resolve("fence")).save(MEMORY);

    var file = new FenceFile(folder.resolve("fence"));
    file.read();
    file.noteCopy();

    var read = new FenceFile(folder.resolve("fence")).read();
    assertEquals(new Footing(-7, true, false), read.footing());
    assertEquals(MEMORY.replaced(), read.replaced());
  }

  @Test
  void whatCannotBeWrittenIsNotSaidToBeOnDiskAndIsTriedAgain() throws IOException {
    var file = new FenceFile(folder.resolve("missing/fence"));

    assertEquals(FenceMemory.NONE, file.save(MEMORY));

    Files.createDirectory(folder.resolve("missing"));
    assertEquals(MEMORY, file.save(MEMORY));
  }

  @Test
  void aReadThatFailsIsNotTakenForAnEmptyRecord() throws IOException {
    var path = Files.createDirectory(folder.resolve("fence"));

    assertThrows(IOException.class, new FenceFile(path)::read);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "null", "{}", "{\"replaced\":[{}],\"found\":[null]}", "{\"repl"})
  void aDamagedFileSaysNothing(String text) throws IOException {
    var path = Files.writeString(folder.resolve("fence"), text);

    assertEquals(FenceMemory.NONE, new FenceFile(path).read());
  }
}
