package lantern.base.seal;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import lantern.base.cluster.Region;
import lantern.base.seal.SealDesk.Shown;
import lantern.base.seal.SealedEntry.EpochEnd;
import lantern.base.topic.Epoch;
import org.junit.jupiter.api.Test;

class SealDeskTest {
  private static final Region LISBON = new Region("lisbon");
  private static final Region SYDNEY = new Region("sydney");
  private static final SealKey KEY = new SealKey(1, 2);

  private final SealDesk desk = new SealDesk(List.of(LISBON, SYDNEY));
  private final HomeSeals home = desk.of(LISBON);

  @Test
  void aSealComesBackFromItsTextAndOnlyItsKeyAndHomeAcceptIt() {
    var former = new EpochEnd(new Epoch(-9), 40, 1_800_000_000_000L);
    var entries =
        List.of(new SealedEntry(new Epoch(-7), 50, 1_800_000_000_001L, -3, List.of(former)));
    var seal = desk.read(KEY.sign(LISBON, entries).text()).getFirst().seal();

    assertEquals(entries, seal.entries());
    assertTrue(KEY.hasSigned(seal));
    assertFalse(new SealKey(1, 3).hasSigned(seal));
    assertFalse(KEY.hasSigned(Seal.of(SYDNEY, entries, seal.signature())));
  }

  @Test
  void noChangeToASealsTextPassesForAnotherSignedSeal() {
    var seal = at(1, 500);
    var random = new SplittableRandom(1);
    for (int i = 0; i < 20_000; i++) {
      var text = new StringBuilder(seal.text());
      text.setCharAt(random.nextInt(text.length()), (char) random.nextInt(' ', 128));
      if (i % 4 == 0) text.setLength(random.nextInt(text.length()));
      for (var shown : desk.read(text.toString())) {
        if (shown.seal() == null || !KEY.hasSigned(shown.seal())) continue;
        assertEquals(seal.entries(), shown.seal().entries());
      }
    }
  }

  @Test
  void aListNamesEachHomeOnceAndAGarbledSealCountsAsNone() {
    var seal = at(1, 5);

    var shown = desk.read(" " + seal.text() + " , lisbon,mars:AAAA,,sydney:é!");

    assertEquals(List.of(new Shown(LISBON, seal), new Shown(SYDNEY, null)), shown);
  }

  @Test
  void nothingIsAskedUntilAClientWantsASeal() {
    assertFalse(home.isQuestionDue(0));

    assertEquals(Optional.empty(), home.exchange(null, "ann"));

    assertTrue(home.isQuestionDue(0));
    home.ask(0);
    assertFalse(home.isQuestionDue(1));
  }

  @Test
  void aCrowdWithRecentSealsAsksTheHomeNothing() {
    IntStream.rangeClosed(1, 200).forEach(position -> advanceTo(at(1, position)));

    for (int i = 0; i < 10_000; i++) {
      assertEquals(Optional.of(at(1, 200)), home.exchange(at(1, 1 + i % 200), "user" + i));
    }

    assertEquals(List.of(at(1, 200)), home.ask(0).seals());
  }

  @Test
  void anUnknownSealIsNotReplacedUntilItIsCleared() {
    advanceTo(at(1, 10));

    assertEquals(Optional.empty(), home.exchange(at(1, 5), "ann"));
    assertEquals(List.of(at(1, 10), at(1, 5)), home.ask(0).seals());
    advanceTo(at(1, 11));
    assertEquals(Optional.empty(), home.exchange(at(1, 5), "ann"));
    home.take(new SealAnswer(at(1, 12), List.of(at(1, 11).digest(), at(1, 5).digest())));

    assertEquals(Optional.of(at(1, 12)), home.exchange(at(1, 5), "ann"));
  }

  @Test
  void norIsTheDesksOwn() {
    advanceTo(at(1, 10));

    home.take(new SealAnswer(at(1, 3), List.of(at(1, 2).digest())));

    assertEquals(Optional.of(at(1, 10)), home.exchange(null, "ann"));
    assertEquals(Optional.empty(), home.exchange(at(1, 2), "ann"));
  }

  @Test
  void clearingAForgedCopyDoesNotClearTheRealSeal() {
    var real = at(1, 99);
    var forged = Seal.of(LISBON, real.entries(), new byte[16]);

    home.take(new SealAnswer(at(1, 10), List.of(forged.digest())));

    assertEquals(Optional.empty(), home.exchange(real, "ann"));
  }

  @Test
  void theSealsOfAnEpochThatComesBackAreJudgedAgain() {
    advanceTo(at(1, 99));
    assertEquals(List.of(new Shown(LISBON, null)), desk.read(at(1, 99).text()));

    List.of(at(2, 1), at(1, 10)).forEach(this::advanceTo);

    assertEquals(Optional.empty(), desk.exchange(desk.read(at(1, 99).text()).getFirst(), "ann"));
  }

  @Test
  void aSealThatIsCarriedIsAskedAboutOnlyWhenItsEpochComesBack() {
    List.of(at(1, 99), at(2, 1)).forEach(this::advanceTo);
    var carrying = home.exchange(at(1, 99), "ann").orElseThrow();
    advanceTo(at(3, 1));
    carrying = desk.exchange(desk.read(carrying.text()).getFirst(), "ann").orElseThrow();
    assertEquals(List.of(at(3, 1), at(2, 1), at(1, 99)), carrying.parts());

    advanceTo(at(1, 10));

    assertEquals(Optional.empty(), home.exchange(carrying, "ann"));
    assertEquals(List.of(at(1, 10), at(1, 99)), home.ask(0).seals());
  }

  @Test
  void aSealStaysShortHoweverManyEpochsItsHolderHasSeen() {
    var held = at(1, 1);
    advanceTo(held);

    for (int epoch = 2; epoch < 100; epoch++) {
      advanceTo(at(epoch, 1));
      held = home.exchange(held, "ann").orElseThrow();
    }

    assertTrue(held.text().length() <= 1300);
    assertEquals(List.of(at(99, 1), at(98, 1)), held.parts().subList(0, 2));
  }

  @Test
  void sealsThatGetNoVerdictKeepNoWitnessOut() {
    IntStream.rangeClosed(1, 40).forEach(i -> home.exchange(at(1, i), "user" + i));

    home.exchange(at(1, 99), "ann");

    assertTrue(IntStream.range(0, 30).anyMatch(_ -> home.ask(0).seals().contains(at(1, 99))));
  }

  @Test
  void sealsThatNeverStopWaitingAtMostDoubleTheQuestions() {
    home.exchange(at(1, 5), "ann");
    int questions = 0;

    for (long nanos = 0; nanos < 800_000_000_000L; nanos += 10_000_000) {
      if (!home.isQuestionDue(nanos)) continue;
      home.ask(nanos);
      questions++;
    }

    assertTrue(questions <= 2000, questions + " questions");
  }

  @Test
  void aUserWhoFloodsItKeepsNoWitnessOut() {
    IntStream.range(100, 10_000).forEach(position -> home.exchange(at(1, position), "mallory"));
    home.exchange(at(1, 5), "ann");

    assertEquals(List.of(at(1, 100), at(1, 5)), home.ask(0).seals().subList(0, 2));
    assertEquals(128 + 1, IntStream.range(0, 100).map(_ -> askAndClear().size()).sum());
  }

  @Test
  void norDoMoreSuchUsersThanAQuestionHolds() {
    IntStream.range(100, 10_000).forEach(i -> home.exchange(at(1, i), "mallory" + i % 40));
    home.exchange(at(1, 5), "ann");

    askAndClear();

    assertTrue(askAndClear().contains(at(1, 5)));
  }

  @Test
  void everySealOfAFleetWithOneTokenIsAskedAboutUntilItIsCleared() {
    var fleet = IntStream.range(100, 120).mapToObj(position -> at(1, position)).toList();
    fleet.forEach(seal -> home.exchange(seal, "backend"));

    assertEquals(fleet, home.ask(0).seals());
    assertEquals(fleet, askAndClear());
    assertEquals(List.of(), askAndClear());
  }

  @Test
  void aSealThatManyShowTakesOnePlace() {
    IntStream.range(0, 10_000).forEach(i -> home.exchange(at(1, 4), "user" + i));
    home.exchange(at(1, 5), "ann");

    assertEquals(List.of(at(1, 4), at(1, 5)), home.ask(0).seals());
  }

  @Test
  void aCrowdWithUnknownSealsIsPassedOnInSmallPartsAndMostOfItMustComeAgain() {
    IntStream.range(0, 10_000).forEach(i -> home.exchange(at(1, i), "user" + i));

    var sizes = IntStream.range(0, 100).map(_ -> askAndClear().size()).summaryStatistics();

    assertEquals(SealQuestion.MAX_SEALS, sizes.getMax());
    assertEquals(1024, sizes.getSum());
  }

  /** Gives the seals that were waiting. */
  private List<Seal> askAndClear() {
    var own = at(1, 1_000_000);
    var asked = home.ask(0).seals();
    home.take(new SealAnswer(own, asked.stream().map(Seal::digest).toList()));
    return asked.stream().filter(seal -> !seal.equals(own)).toList();
  }

  /** As when the home clears the desk's own seal. */
  private void advanceTo(Seal next) {
    var own = home.exchange(null, null).map(Seal::digest).stream().toList();
    home.take(new SealAnswer(next, own));
  }

  private static Seal at(long epoch, long position) {
    var entry = new SealedEntry(new Epoch(epoch), position, 1, 0, List.of());
    return KEY.sign(LISBON, List.of(entry));
  }
}
