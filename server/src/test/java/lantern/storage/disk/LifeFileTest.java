package lantern.storage.disk;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import lantern.base.cluster.FolderLife;
import lantern.base.cluster.FolderLife.Claim;
import lantern.base.cluster.FolderLife.Seen;
import lantern.base.cluster.Lives;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.cluster.Topology;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LifeFileTest {
  private static final Region HOME = new Region("lisbon");
  private static final Topology FILE =
      new Topology(new LinkedHashMap<>(Map.of(HOME, List.of(new ReplicaId("lisbon-1")))), 1);
  private static final FolderLife FENCED = new FolderLife(2, Claim.CONFIRMED, 3, Seen.NONE);

  @TempDir private Path folder;

  private FolderLife open(int filed, boolean isMarked, boolean hasEntries) throws IOException {
    try (var volume = new FileVolume(folder, _ -> {})) {
      var life = new LifeFile(volume, isMarked, isMarked, () -> {});
      life.claim(HOME, FILE.withLife(HOME, filed), isMarked, hasEntries);
      if (life.isDue()) life.store();
      return life.kept();
    }
  }

  private static FolderLife taken(int number, int fencedBy) {
    return new FolderLife(number, Claim.UNCONFIRMED, fencedBy, Seen.NONE);
  }

  private void keep(FolderLife next) throws IOException {
    try (var volume = new FileVolume(folder, _ -> {})) {
      var life = new LifeFile(volume, false, false, () -> {});
      life.keep(next);
      assertEquals(FolderLife.FIRST, life.kept());
      life.store();
    }
  }

  @Test
  void entriesWithNoFileAreOfAFirstLifeWhateverTheNumber() throws IOException {
    assertEquals(FolderLife.FIRST, open(1, false, true));
    assertEquals(FolderLife.FIRST, open(2, false, true));
    assertFalse(Files.exists(folder.resolve("life")));
  }

  @Test
  void anEmptyFolderTakesTheFilesNumberAndKeepsIt() throws IOException {
    assertEquals(taken(1, 0), open(1, false, false));
    assertEquals(taken(3, 0), open(3, false, false));
    assertEquals(taken(2, 0), open(2, false, false));
    assertEquals(taken(2, 0), open(3, false, true));
  }

  @Test
  void aMarkLiftsAFenceOnlyUnderItsNumberOrAHigherOne() throws IOException {
    keep(FENCED);

    assertEquals(FENCED, open(3, false, true));
    assertTrue(open(2, true, true).isFenced());
    assertEquals(taken(3, 3), open(3, true, true));
  }

  @Test
  void whatItHasSeenAndHeardIsKeptUnlessItIsACopy() throws IOException {
    var lives = Lives.UNSTATED.with(new Region("ohio"), 2).with(new Region("sydney"), Lives.MAX);
    var life = new FolderLife(2, Claim.DISOWNED, 0, new Seen(lives, -7));
    keep(life);

    assertEquals(life, open(2, false, true));
    assertEquals(taken(2, 0), open(2, true, true));
  }

  @Test
  void aFileWithALowerNumberIsRefusedWithTheLineThatItLacks() throws IOException {
    keep(FENCED);

    var refusal = assertThrows(IOException.class, () -> open(1, false, true));
    assertTrue(refusal.getMessage().contains("`lives: {lisbon: 2}`"), refusal.getMessage());
  }

  @Test
  void aMarkAlsoTakesAWrongNumberBack() throws IOException {
    open(3, true, true);

    var refusal = assertThrows(IOException.class, () -> open(2, false, true));
    assertTrue(refusal.getMessage().contains("mark it again"), refusal.getMessage());
    assertEquals(2, open(2, true, true).number());
  }

  @ParameterizedTest
  @ValueSource(strings = {"life", "life.copy"})
  void oneDamagedCopyIsMendedFromTheOther(String name) throws IOException {
    keep(FENCED);
    damage(name);

    assertEquals(FENCED, open(2, false, true));
    assertEquals(-1, Files.mismatch(folder.resolve("life"), folder.resolve("life.copy")));
  }

  @Test
  void twoStopTheStartUntilTheFolderIsMarked() throws IOException {
    keep(FENCED);
    damage("life");
    damage("life.copy");

    assertThrows(IOException.class, () -> open(2, false, true));
    assertEquals(taken(4, 0), open(4, true, true));
  }

  @Test
  void aReadThatFailsStopsTheStart() throws IOException {
    keep(FENCED);
    Files.delete(folder.resolve("life"));
    Files.createDirectory(folder.resolve("life"));

    assertThrows(IOException.class, () -> open(2, false, true));
  }

  private void damage(String name) throws IOException {
    byte[] bytes = Files.readAllBytes(folder.resolve(name));
    bytes[bytes.length - 1] ^= 1;
    Files.write(folder.resolve(name), bytes);
  }
}
