package lantern.slices.consume;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.OptionalLong;
import lantern.slices.consume.GatewayRig.Replica;
import lantern.slices.message.Fitness;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A column of ten, in which the source and both its spares fall sick together. */
class SickSourcesTest {
  private final GatewayRig rig = new GatewayRig(1 << 20, 10);

  @BeforeEach
  void findBothSpares() {
    rig.run(10_000);
    assertEquals(2, spares().size());
  }

  @Test
  void aWellReplicaIsFoundAtOnce() {
    sicken(spares());
    sicken(List.of(rig.used()));

    rig.run(250);

    assertEquals(Fitness.WELL, rig.used().fitness);
  }

  @Test
  void thoughTheSparesHadLongBeenAsLateAsTheSource() {
    var well = rig.replicas.stream().filter(it -> !it.equals(rig.used())).toList();
    for (int step = 0; step < 40; step++) {
      for (var replica : rig.replicas)
        replica.stalledAtNanos = OptionalLong.of(rig.nowNanos - step * 50_000_000L);
      rig.run(50);
    }
    well.forEach(it -> it.stalledAtNanos = OptionalLong.empty());
    sicken(List.of(rig.used()));

    rig.run(250);

    assertEquals(Fitness.WELL, rig.used().fitness);
  }

  @Test
  void aWellSpareIsNotTradedForASickOne() {
    var well = spares().getFirst();
    sicken(rig.replicas.stream().filter(it -> !List.of(well, rig.used()).contains(it)).toList());
    rig.run(30_000);
    sicken(List.of(rig.used()));

    rig.run(110);

    assertSame(well, rig.used());
  }

  @Test
  void theSearchSoonEndsIfAllAreSick() {
    sicken(rig.replicas);
    rig.run(1000);
    var used = rig.used();
    int dials = rig.dials;

    rig.run(20_000);

    assertSame(used, rig.used());
    assertTrue(rig.dials - dials <= 20, rig.dials - dials + " dials");
  }

  private List<Replica> spares() {
    var ids = rig.gateway.report(rig.nowNanos).sources().getFirst().spares();
    return rig.replicas.stream().filter(it -> ids.contains(it.id)).toList();
  }

  private static void sicken(List<Replica> replicas) {
    replicas.forEach(it -> it.fitness = Fitness.SICK);
  }
}
