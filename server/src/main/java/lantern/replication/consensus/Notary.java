package lantern.replication.consensus;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.Function;
import java.util.stream.IntStream;
import lantern.base.cluster.Region;
import lantern.base.log.Testimony;
import lantern.base.seal.HomeSeals;
import lantern.base.seal.NewestSet;
import lantern.base.seal.Seal;
import lantern.base.seal.SealAnswer;
import lantern.base.seal.SealDesk;
import lantern.base.seal.SealDesk.Verdict;
import lantern.base.seal.SealKey;
import lantern.base.seal.SealQuestion;
import lantern.base.seal.SealedEntry;
import lantern.base.seal.SealedEntry.EpochEnd;
import lantern.replication.consensus.RollbackJudge.Finding;
import org.jspecify.annotations.Nullable;

/**
 * Makes this home's seals, and judges those that the replica's desk cannot clear by itself. An
 * entry that seems lost goes to its lane's leader, who judges it again and ends the epoch.
 */
final class Notary {
  /** Of each question. Each read loads 256 KiB, and only one is under way at a time. */
  private static final int MAX_READS = 16;

  /** The most that leave a seal of eight lanes the room to carry another. */
  private static final int FORMER_EPOCHS = 12;

  private record Claim(int lane, SealedEntry entry) {
    Finding judgedBy(Function<Testimony, Finding> judge) {
      var findings = entry.testimonies().stream().map(judge);
      return findings.filter(it -> it != Finding.SOUND).findFirst().orElse(Finding.SOUND);
    }
  }

  private final Region home;
  private final List<Group> groups;
  private final SealDesk desk;
  private final List<Checkpoint> checkpoints;

  /** Entries that this replica has sealed or read, since it last dropped a lane. */
  private final NewestSet<Claim> sound = new NewestSet<>(HomeSeals.REMEMBERED_ENTRIES);

  private final SequencedSet<Claim> unread = new LinkedHashSet<>();
  private long drops;
  private @Nullable SealQuestion question;
  private long askedAtNanos;
  private boolean hasBeenAsked;

  Notary(Region home, List<Group> groups, SealDesk desk) {
    this.home = home;
    this.groups = groups;
    this.desk = desk;
    this.checkpoints = groups.stream().map(group -> new Checkpoint(group.lane)).toList();
  }

  /** Call it every few tens of milliseconds. */
  void tick(long nowNanos) {
    if (question == null && desk.of(home).isQuestionDue(nowNanos)) {
      question = desk.of(home).ask(nowNanos);
      askedAtNanos = nowNanos;
      hasBeenAsked = true;
    }
    if (!hasBeenAsked) return;
    forgetIfDropped();
    checkpoints.forEach(Checkpoint::advance);
    while (!unread.isEmpty() && tryRead(unread.getFirst(), nowNanos)) unread.removeFirst();
    if (question != null && isLevel()) {
      answer(question, nowNanos);
      question = null;
    }
  }

  private void forgetIfDropped() {
    long now = 0;
    for (var group : groups) now += group.lane.drops();
    if (now == drops) return;
    drops = now;
    sound.clear();
    checkpoints.forEach(Checkpoint::forget);
  }

  /** It has all that had committed when it took the question, and so every sound seal's entries. */
  private boolean isLevel() {
    return groups.stream().allMatch(it -> it.lane.asOfNanos().orElse(askedAtNanos) > askedAtNanos);
  }

  private void answer(SealQuestion asked, long nowNanos) {
    var key = Configuration.committedIn(groups.getFirst().lane).sealKey();
    if (key.equals(SealKey.NONE)) return;
    var judges = groups.stream().map(RollbackJudge::ofCommitted).toList();
    unread.clear();
    var entries = new ArrayList<SealedEntry>();
    for (int lane = 0; lane < groups.size(); lane++) entries.add(entryToSeal(lane));
    var cleared = new ArrayList<Long>();
    for (var seal : asked.seals()) {
      if (!key.hasSigned(seal)) {
        desk.count(Verdict.UNSIGNED);
      } else if (isSound(seal, judges, nowNanos)) {
        desk.count(Verdict.SOUND);
        keepLater(entries, seal);
      } else {
        continue;
      }
      cleared.add(seal.digest());
    }
    claimsOf(entries).forEach(sound::add);
    desk.take(new SealAnswer(key.sign(home, entries), cleared));
  }

  private SealedEntry entryToSeal(int lane) {
    var lineage = Configuration.committedIn(groups.get(lane).lane).lineage();
    var ends = lineage.endsOfFormerEpochs().newest(formerEpochs(lane)).landmarks().stream();
    return SealedEntry.of(
        checkpoints.get(lane).entry(),
        ends.map(it -> new EpochEnd(it.epoch(), it.position(), it.term())).toList());
  }

  /** One lane speaks for all. */
  private static int formerEpochs(int lane) {
    return lane == 0 ? FORMER_EPOCHS : 0;
  }

  /**
   * A notary that starts in the middle of a period seals a later entry than the others. A seal that
   * replaces one of those must not go back, or its holder would lose evidence.
   */
  private static void keepLater(List<SealedEntry> entries, Seal cleared) {
    for (var claim : claimsOf(cleared.entries())) {
      var own = entries.get(claim.lane);
      if (claim.entry.epoch().equals(own.epoch()) && claim.entry.position() > own.position()) {
        entries.set(claim.lane, claim.entry);
      }
    }
  }

  /** Acts on each entry that is not. The seal is judged again when it is next shown. */
  private boolean isSound(Seal seal, List<RollbackJudge> judges, long nowNanos) {
    boolean isSound = true;
    boolean isLost = false;
    for (var claim : claimsOf(seal.entries())) {
      var finding =
          sound.contains(claim) ? Finding.SOUND : claim.judgedBy(judges.get(claim.lane)::judge);
      if (finding == Finding.LOST) report(claim, nowNanos);
      if (finding == Finding.UNREAD && unread.size() < MAX_READS) unread.add(claim);
      isSound &= finding == Finding.SOUND;
      isLost |= finding == Finding.LOST;
    }
    if (isLost) desk.count(Verdict.ROLLBACK);
    return isSound;
  }

  private boolean tryRead(Claim claim, long nowNanos) {
    var finding = claim.judgedBy(RollbackJudge.ofCommitted(groups.get(claim.lane))::judgeOnDisk);
    if (finding == Finding.UNREAD) return false;
    if (finding == Finding.SOUND) {
      sound.add(claim);
    } else {
      desk.count(Verdict.ROLLBACK);
      report(claim, nowNanos);
    }
    return true;
  }

  private void report(Claim lost, long nowNanos) {
    groups.get(lost.lane).submit(new RaftMessage.Witnessed(lost.entry), nowNanos);
  }

  private static List<Claim> claimsOf(List<SealedEntry> entries) {
    return IntStream.range(0, entries.size()).mapToObj(i -> new Claim(i, entries.get(i))).toList();
  }
}
