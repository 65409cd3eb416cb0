package lantern.replication.consensus;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.stream.IntStream;
import lantern.base.cluster.Region;
import lantern.base.seal.HomeSeals;
import lantern.base.seal.NewestSet;
import lantern.base.seal.Seal;
import lantern.base.seal.SealAnswer;
import lantern.base.seal.SealDesk;
import lantern.base.seal.SealDesk.Verdict;
import lantern.base.seal.SealKey;
import lantern.base.seal.SealQuestion;
import lantern.base.seal.SealedEntry;
import lantern.replication.consensus.CommittedHistory.Finding;
import org.jspecify.annotations.Nullable;

/**
 * Makes this home's seals, and judges those that the replica's desk cannot clear by itself. An
 * entry that seems lost goes to its lane's leader, who judges it again and ends the epoch.
 */
final class Notary {
  /** Of each question. Each read loads 256 KiB, and only one is under way at a time. */
  private static final int MAX_READS = 16;

  private record Claim(int lane, SealedEntry entry) {}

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
    if (!unread.isEmpty()) read(unread.getFirst(), nowNanos);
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
    var histories = groups.stream().map(group -> new CommittedHistory(group.lane)).toList();
    unread.clear();
    var entries = new ArrayList<SealedEntry>();
    for (int lane = 0; lane < groups.size(); lane++) {
      entries.add(histories.get(lane).seal(checkpoints.get(lane).entry()));
    }
    var cleared = new ArrayList<Long>();
    for (var seal : asked.seals()) {
      if (!key.hasSigned(seal)) {
        desk.count(Verdict.UNSIGNED);
      } else if (isSound(seal, histories, nowNanos)) {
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
  private boolean isSound(Seal seal, List<CommittedHistory> histories, long nowNanos) {
    boolean isSound = true;
    boolean isLost = false;
    for (var claim : claimsOf(seal.entries())) {
      var finding =
          sound.contains(claim) ? Finding.SOUND : histories.get(claim.lane).examine(claim.entry);
      if (finding == Finding.LOST) groups.get(claim.lane).reportLost(claim.entry, nowNanos);
      if (finding == Finding.UNREAD && unread.size() < MAX_READS) unread.add(claim);
      isSound &= finding == Finding.SOUND;
      isLost |= finding == Finding.LOST;
    }
    if (isLost) desk.count(Verdict.ROLLBACK);
    return isSound;
  }

  private void read(Claim claim, long nowNanos) {
    var group = groups.get(claim.lane);
    var finding = new CommittedHistory(group.lane).examineOnDisk(claim.entry);
    if (finding == Finding.UNREAD) return;
    unread.remove(claim);
    if (finding == Finding.SOUND) {
      sound.add(claim);
    } else {
      desk.count(Verdict.ROLLBACK);
      group.reportLost(claim.entry, nowNanos);
    }
  }

  private static List<Claim> claimsOf(List<SealedEntry> entries) {
    return IntStream.range(0, entries.size()).mapToObj(i -> new Claim(i, entries.get(i))).toList();
  }
}
