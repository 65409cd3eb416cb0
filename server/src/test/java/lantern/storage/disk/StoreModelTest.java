package lantern.storage.disk;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.logging.Level;
import java.util.logging.Logger;
import lantern.base.cluster.LaneId;
import lantern.storage.disk.FaultyVolume.Killed;
import lantern.storage.disk.LaneModel.Fault;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Random work under random faults. Run more seeds with {@code -Ddisk.seeds=N}. */
class StoreModelTest {
  private static final int SEEDS = Integer.getInteger("disk.seeds", 100);
  private static final Logger LOG = Logger.getLogger("lantern.storage.disk");

  @BeforeAll
  static void silenceWarnings() {
    LOG.setLevel(Level.OFF);
  }

  @AfterAll
  static void restoreWarnings() {
    LOG.setLevel(null);
  }

  @Test
  void aKillAtAnyInstantKeepsEveryPromiseAndTheProof() {
    forEachSeed(false, Fault.KILL);
  }

  @Test
  void aPowerLossAtAnyInstantKeepsEveryPromise() {
    forEachSeed(false, Fault.KILL, Fault.POWER_LOSS);
  }

  @Test
  void fullDisksAndFailedFsyncsBreakNoPromise() {
    forEachSeed(true, Fault.KILL, Fault.POWER_LOSS);
  }

  @Test
  void damageAndOldCopiesAreNeverServedOrProven() {
    forEachSeed(false, Fault.KILL, Fault.DAMAGE);
  }

  private static void forEachSeed(boolean writesFail, Fault... faults) {
    for (int seed = 0; seed < SEEDS; seed++) {
      try {
        new Run(seed, writesFail).play(faults);
      } catch (RuntimeException | AssertionError failure) {
        throw new AssertionError("seed " + seed + ": " + failure, failure);
      }
    }
  }

  private static final class Run {
    final SplittableRandom random;
    final boolean writesFail;
    final StoreRig machine;
    final FaultyVolume volume;
    final List<LaneModel> lanes;
    Map<String, byte[]> backup;

    Run(long seed, boolean writesFail) {
      this.random = new SplittableRandom(seed);
      this.writesFail = writesFail;
      machine = new StoreRig(random);
      volume = machine.volume;
      lanes = StoreRig.LANES.stream().map(id -> new LaneModel(machine, id, random)).toList();
      backup = volume.copy();
    }

    void play(Fault... faults) {
      for (int life = 0; life < 8; life++) {
        try {
          for (int steps = random.nextInt(600); steps > 0; steps--) step();
        } catch (Killed midCall) {
          lanes.forEach(LaneModel::check);
        }
        restart(faults[random.nextInt(faults.length)]);
      }
      machine.settle();
      for (LaneId id : List.of(StoreRig.FIRST, StoreRig.SECOND)) {
        DiskLog log = machine.store.lane(id);
        assertEquals(log.last().position(), log.syncedThrough());
        assertTrue(log.isHardStateSynced() && log.canAppend());
      }
    }

    void step() {
      volume.onChange = this::meanwhile;
      switch (random.nextInt(22)) {
        case 0, 1, 2 -> machine.store.syncWal();
        case 3, 4 -> machine.store.write();
        case 5 -> machine.store.maintainHome();
        case 6 -> machine.store.flush();
        case 7 -> {
          volume.onChange = () -> {};
          anyLane().read();
        }
        case 8 -> {
          if (writesFail && random.nextInt(3) == 0) changeWeather();
        }
        case 9 -> machine.store.maintainRemote();
        case 10 -> machine.store.erase();
        default -> anyLane().change();
      }
      lanes.forEach(LaneModel::check);
      assertTrue(volume.openFiles().size() < 60, "open files are bounded");
    }

    /** What the core, or fate, does while a disk thread is in the middle of a call. */
    void meanwhile() {
      if (random.nextInt(600) == 0) throw new Killed();
      if (random.nextInt(4) == 0) anyLane().change();
      if (random.nextInt(20) == 0) machine.store.flush();
    }

    void changeWeather() {
      volume.syncFailureRate = random.nextInt(3) == 0 ? random.nextDouble() : 0;
      boolean fills = random.nextInt(4) == 0;
      volume.capacityBytes = fills ? volume.usedBytes() + random.nextInt(500) : 1L << 40;
    }

    void restart(Fault fault) {
      if (random.nextInt(3) == 0) backup = volume.copy();
      if (fault == Fault.DAMAGE) damage();
      volume.syncFailureRate = 0;
      volume.onChange =
          () -> {
            if (random.nextInt(25) == 0) throw new Killed();
          };
      while (true) {
        if (fault == Fault.POWER_LOSS) machine.losePower();
        volume.capacityBytes = 1L << 40;
        try {
          machine.start();
          break;
        } catch (Killed whileOpening) {
          if (fault == Fault.KILL && writesFail && random.nextBoolean()) fault = Fault.POWER_LOSS;
        }
      }
      volume.onChange = () -> {};
      // These lanes join again without catching up, so what was lost would count at each start.
      if (fault == Fault.DAMAGE && isAnyLaneSuspect()) machine.rollbackGuard.clear();
      for (LaneModel lane : lanes) {
        lane.restarted(fault);
        lane.check();
        lane.readAll();
      }
    }

    boolean isAnyLaneSuspect() {
      return StoreRig.LANES.stream().anyMatch(id -> machine.store.lane(id).hardState().isSuspect());
    }

    void damage() {
      Map<String, byte[]> files = volume.copy();
      String name = volume.list().get(random.nextInt(files.size()));
      byte[] bytes = files.get(name);
      int at = random.nextInt(bytes.length + 1);
      switch (random.nextInt(8)) {
        case 0 -> files = backup;
        case 1 -> files.remove(name);
        case 2, 3 -> files.put(name, Arrays.copyOf(bytes, at));
        default -> {
          if (at < bytes.length) bytes[at] ^= (byte) (1 << random.nextInt(8));
        }
      }
      volume.restore(files);
    }

    LaneModel anyLane() {
      return lanes.get(random.nextInt(lanes.size()));
    }
  }
}
