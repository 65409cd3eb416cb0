package lantern.outbox;

import static java.lang.System.Logger.Level.INFO;
import static java.lang.System.Logger.Level.WARNING;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.function.Predicate.not;

import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import lantern.base.config.ConfigException;
import lantern.client.Publisher;
import org.jspecify.annotations.Nullable;

/** Looks for boards with rows in the outbox, and hands each to its home. */
public final class OutboxPoller {
  private static final System.Logger LOG = System.getLogger(OutboxPoller.class.getName());
  static final Duration POLL_EVERY = Duration.ofMillis(20);
  private static final Duration LOOK_EVERY = Duration.ofSeconds(1);

  /**
   * A scan of the whole outbox rests this many times as long as it took, unless a home needs it.
   */
  private static final int FULL_SCAN_REST = 20;

  /** PostgreSQL's codes for a bad login, a missing database, and a missing table or right. */
  private static final String SET_UP_MISTAKE = "(28|3D|42)...|08004";

  private static final String STRAY =
      "the topic is malformed or too long, or names no home of the cluster. Give the board another, or delete it";

  /** Each costs a read of the outbox, every 5 s. */
  private static final int MAX_LOST_HOMES = 20;

  private final Database database;
  private final @Nullable String name;
  private final Publishers publishers;
  private final Permits permits;
  private final String setUpScript;
  private final Resets resets;
  private final Standbys standbys = new Standbys();
  private final Pulse pulse;
  private final Map<String, HomePublisher> homes = new ConcurrentHashMap<>();

  /** The boards that no home can take. Their rows stay where they are. */
  private final Backlog strays = new Backlog(_ -> false);

  private final List<Loop> loops;
  private @Nullable String snapshot;
  private List<Long> scannedGenerations = List.of();
  private Duration scanLimit = Database.STATEMENT_TIMEOUT;
  private long scanDueNanos = System.nanoTime() + LOOK_EVERY.toNanos();

  /**
   * @param name tells this database's heartbeats from others'; by default it is the database's own
   */
  OutboxPoller(
      Database database,
      @Nullable String name,
      Publisher.Builder builder,
      Permits permits,
      Pulse pulse)
      throws IOException {
    try (var script =
        requireNonNull(OutboxPoller.class.getResourceAsStream("/lantern/outbox.sql"))) {
      this.setUpScript = new String(script.readAllBytes(), UTF_8);
    }
    this.database = database;
    this.name = name;
    this.publishers = Publishers.of(builder);
    this.permits = permits;
    this.pulse = pulse;
    this.resets = new Resets(database, permits, topic -> backlogOf(topic).wake(topic));
    this.loops =
        List.of(
            new Loop("list the cluster's homes", this::findHomes),
            new Loop("reach the database", this::redial),
            new Loop("vouch for the tables", this::setUp),
            new Loop("read new rows", this::poll),
            new Loop("read the outbox", this::scanAll),
            new Loop("sift the rows of boards to reset", resets.sieve::step),
            new Loop("reset boards", resets::work));
  }

  /** Runs for ever, and waits for a database or a cluster that is down. */
  public void run() throws InterruptedException {
    try {
      setUp();
    } catch (SQLException e) {
      if (String.valueOf(e.getSQLState()).matches(SET_UP_MISTAKE)) {
        throw new ConfigException("the set-up is not as docs/outbox.md says: " + e.getMessage());
      }
    }
    loops.forEach(Loop::start);
    LOG.log(INFO, "watching the outbox");
    Thread.currentThread().join();
  }

  public Report report() {
    var reports = new ArrayList<Report.Home>();
    homes.values().forEach(home -> reports.add(home.report()));
    reports.add(Report.Home.of("", strays, STRAY, 0, 0, List.of()));
    var troubles = new ArrayList<String>();
    loops.forEach(loop -> loop.trouble().ifPresent(troubles::add));
    pulse.trouble().ifPresent(troubles::add);
    if (homes.isEmpty()) troubles.add("it has not heard from the cluster");
    reports.forEach(home -> troubles.addAll(home.troubles()));
    return new Report(reports, resets.count.get(), troubles);
  }

  /** A home needs heartbeats even with no board in the database, which may have lost them all. */
  private Duration findHomes() throws IOException, SQLException, InterruptedException {
    var regions = publishers.rows().homes();
    for (var known : List.copyOf(homes.keySet())) {
      // While a region is being added, some replicas do not list it yet.
      if (regions.contains(known) || !requireNonNull(homes.get(known)).failsHeartbeats()) continue;
      requireNonNull(homes.remove(known)).stop();
      LOG.log(INFO, known + " is no longer a home of the cluster");
    }
    for (var region : regions) {
      if (homes.containsKey(region)) continue;
      var heartbeat = new Heartbeat(region, name, permits, database, publishers, standbys, pulse);
      var home = new HomePublisher(region, heartbeat, database, publishers, permits, resets);
      homes.put(region, home);
      home.start();
    }
    settleStrays();
    return Heartbeat.EVERY;
  }

  private void settleStrays() throws SQLException {
    // A board is listed here for a moment if its row was found before its home was.
    var topics =
        strays.waitingOver(Heartbeat.EVERY, Integer.MAX_VALUE).stream()
            .filter(topic -> backlogOf(topic).equals(strays))
            .toList();
    var lostHomes = topics.stream().map(OutboxPoller::homeOf).filter(not(homes::containsKey));
    var malformed = topics.stream().filter(Permits::isMalformed).toList();
    int dropped =
        malformed.isEmpty()
            ? 0
            : database.transaction(sql -> Leftovers.dropMalformed(sql, malformed));
    for (var home : lostHomes.distinct().limit(MAX_LOST_HOMES).toList()) {
      dropped += database.transaction(sql -> Leftovers.drop(sql, home));
    }
    if (dropped > 0) {
      LOG.log(
          INFO, "dropped " + dropped + " rows whose boards are gone, and that no home can take");
    } else if (!topics.isEmpty())
      LOG.log(WARNING, "rows wait: " + topics.getFirst() + ": " + STRAY);
  }

  private Duration redial() throws SQLException, InterruptedException {
    database.redial();
    return Heartbeat.EVERY;
  }

  private Duration setUp() throws SQLException {
    var life = database.transaction(sql -> Schema.setUp(sql, setUpScript, name));
    standbys.look(database, life.identity());
    return LOOK_EVERY;
  }

  private Duration poll() throws SQLException {
    long startNanos = System.nanoTime();
    var poll = database.transaction(sql -> Rows.scanSince(sql, snapshot, this::offer));
    snapshot = poll.snapshot();
    homes.values().forEach(home -> home.backlog.polledAt(startNanos, poll.isWhole()));
    strays.polledAt(startNanos, poll.isWhole());
    return POLL_EVERY;
  }

  /** Finds the rows that are not new: those of before it started, or restored. */
  private Duration scanAll() throws SQLException {
    long startNanos = System.nanoTime();
    // A restore brings rows that no poll finds, and may itself have made the last scan slow.
    var generations = homes.values().stream().map(HomePublisher::lastGeneration).toList();
    boolean isWanted =
        !generations.equals(scannedGenerations)
            || homes.values().stream().anyMatch(home -> home.backlog.wantsScan());
    if (!isWanted && startNanos - scanDueNanos < 0) return POLL_EVERY;
    try {
      database.changeWithin(scanLimit, sql -> Rows.scanAll(sql, this::offer));
    } catch (SQLException e) {
      if (Database.isStatementTimeout(e)) scanLimit = scanLimitAfter(startNanos);
      throw e;
    }
    scanLimit = scanLimitAfter(startNanos);
    homes.values().forEach(home -> home.backlog.scannedSince(startNanos));
    strays.scannedSince(startNanos);
    scannedGenerations = generations;
    var took = Duration.ofNanos(System.nanoTime() - startNanos);
    scanDueNanos = System.nanoTime() + LOOK_EVERY.plus(took.multipliedBy(FULL_SCAN_REST)).toNanos();
    return POLL_EVERY.plus(took);
  }

  /**
   * No row is sent before a scan has ended, so a limit that did not grow could stop all for good.
   */
  private static Duration scanLimitAfter(long startNanos) {
    var took = Duration.ofNanos(System.nanoTime() - startNanos);
    return Database.STATEMENT_TIMEOUT.plus(took.multipliedBy(2));
  }

  private void offer(String topic, long seq) {
    backlogOf(topic).offer(topic, seq);
  }

  private static String homeOf(String topic) {
    return topic.split("/", 2)[0];
  }

  private Backlog backlogOf(String topic) {
    var home = homes.get(homeOf(topic));
    return home == null || Permits.isMalformed(topic) ? strays : home.backlog;
  }
}
