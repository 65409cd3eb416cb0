package lantern.base.config;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.lang.management.MemoryUsage;
import java.util.List;
import lantern.base.admission.Draft;
import lantern.base.config.HeapPlan.Budget;
import lantern.edge.port.limits.PortLimits;
import org.junit.jupiter.api.Test;

class HeapPlanTest {
  private static final long MIB = 1 << 20;

  /** The default heap of a machine with 8 GiB. */
  private static final long FULL_SIZE = 8192 * MIB * 40 / 100;

  private static List<HeapPlan> bothKinds(long heapBytes, int cores) {
    return List.of(HeapPlan.ofReplica(heapBytes, cores), HeapPlan.ofGateway(heapBytes, cores));
  }

  @Test
  void allBudgetsFitInTheHeapTogetherAndClientsKeepAQuarter() {
    for (long heapBytes = 64 * MIB; heapBytes <= 32_768 * MIB; heapBytes += 16 * MIB) {
      for (int cores : List.of(1, 2, 3, 8, 64)) {
        for (var plan : bothKinds(heapBytes, cores)) {
          long bytes = plan.clientBytes() + plan.budgets().stream().mapToLong(plan::bytes).sum();
          String scene = heapBytes / MIB + " MiB on " + cores + " cores";

          assertTrue(bytes <= 0.85 * heapBytes, scene + " may take " + bytes / MIB);
          assertTrue(plan.clientBytes() >= heapBytes / 4 - MIB, scene);
        }
      }
    }
  }

  @Test
  void thePortsThreadsTogetherKeepToTheirBudgetsAndEachTakesTheLargestRequest() {
    for (long heapBytes = 64 * MIB; heapBytes <= 8192 * MIB; heapBytes += 32 * MIB) {
      for (var plan : bothKinds(heapBytes, 32)) {
        var port = PortLimits.of(plan, 1_000_000, false);
        long spillBytes = port.shards() * port.spillBytes() + port.spillQueueBytes();

        assertTrue(plan.portThreads() * port.inputBytes() <= plan.bytes(Budget.INPUT));
        assertTrue(port.shards() * port.tailsBytes() <= plan.bytes(Budget.TAILS));
        assertTrue(port.shards() * port.replayBytes() <= plan.bytes(Budget.REPLAY_PAGES));
        assertTrue(spillBytes <= plan.bytes(Budget.HALF_SENT_FRAMES));
        assertTrue(port.inputBytes() >= 2L * Draft.MAX_REQUEST_BYTES);
        assertTrue(port.publishBytes() >= Draft.MAX_REQUEST_BYTES);
      }
    }
  }

  /** A viewer has a socket, and six subscriptions to topics that nobody else here follows. */
  @Test
  void aFullSizeReplicaHasRoomForSixteenThousandViewersWhoAllReturnAtOnce() {
    var plan = HeapPlan.ofReplica(FULL_SIZE, 2);
    long viewers = 16_000;

    assertTrue(plan.clientBytes() > 5 * viewers * (3072 + 6 * (144 + 500)));
    assertTrue(plan.bytes(Budget.WAITING_READS) > 2 * viewers * 6 * 400);
    assertTrue(plan.bytes(Budget.MIRRORED_TOPICS) > viewers * 6 * 384);
    assertEquals(64 * MIB, plan.bytes(Budget.PUBLISHES));
  }

  @Test
  void aFullSizeGatewayGivesItsClientsHalf() {
    assertTrue(HeapPlan.ofGateway(FULL_SIZE, 2).clientBytes() >= FULL_SIZE / 2);
  }

  @Test
  void aGatewayCannotDrawOnWhatItsPlanLeavesOut() {
    assertThrows(AssertionError.class, () -> HeapPlan.ofGateway(FULL_SIZE, 2).bytes(Budget.RUNS));
  }

  @Test
  void noOtherClassAsksHowLargeTheHeapIs() {
    noClasses()
        .that()
        .doNotBelongToAnyOf(HeapPlan.class)
        .should()
        .accessTargetWhere(
            describe(
                "it is the heap's size",
                (JavaAccess<?> access) ->
                    access.getTarget().getFullName().equals("java.lang.Runtime.maxMemory()")))
        .orShould()
        .callMethod(MemoryUsage.class, "getMax")
        .check(
            new ClassFileImporter()
                .withImportOption(new ImportOption.DoNotIncludeTests())
                .importPackages("lantern"));
  }
}
