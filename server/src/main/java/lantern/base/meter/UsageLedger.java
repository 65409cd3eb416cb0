package lantern.base.meter;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Each project's usage since the process started. Clients choose project names, so the table has a
 * budget. Past it, the least busy of the projects that have no viewer are added into one row, and
 * so the total stays exact. Safe on any thread.
 */
public final class UsageLedger {
  /** The name of that row. No project has it. */
  public static final String OTHERS = "*";

  /** Without its name. While it has viewers, their topics pay for it. */
  public static final int ROW_BYTES = 112;

  /** Each has its own lock, and is small enough to sort on a thread that serves clients. */
  private static final int STRIPE_BITS = 7;

  /** One project's counters, under its stripe's lock. */
  public static final class Row {
    private final Stripe stripe;
    private final String project;
    private long published;
    private long publishedBytes;
    private long delivered;
    private int sockets;

    /** The sum of its sockets' closing times, less that of their opening times. */
    private long socketMillis;

    private Row(Stripe stripe, String project) {
      this.stripe = stripe;
      this.project = project;
    }

    /** Only while the caller has a socket open on it. */
    public void addDelivered(long events) {
      synchronized (stripe) {
        delivered += events;
      }
    }

    public void closeSocket(long nowNanos) {
      synchronized (stripe) {
        socketMillis += NANOSECONDS.toMillis(nowNanos);
        if (--sockets == 0) stripe.idleBytes += heapBytes();
        stripe.fitBudget();
      }
    }

    private int heapBytes() {
      return ROW_BYTES + 48 + 2 * project.length();
    }

    private ProjectUsage read(long nowNanos) {
      long millis = Math.max(0, socketMillis + sockets * NANOSECONDS.toMillis(nowNanos));
      return new ProjectUsage(project, published, publishedBytes, delivered, millis / 1000);
    }
  }

  private static final class Stripe {
    final Map<String, Row> rows = new HashMap<>();
    final Row others = new Row(this, OTHERS);
    final long maxIdleBytes;

    /** Of the rows that have no socket. */
    long idleBytes;

    Stripe(long maxIdleBytes) {
      this.maxIdleBytes = maxIdleBytes;
    }

    Row rowOf(String project) {
      if (rows.get(project) instanceof Row known) return known;
      var row = new Row(this, project);
      rows.put(project, row);
      idleBytes += row.heapBytes();
      return row;
    }

    /** Frees a quarter at a time, so that sorting is rare. */
    void fitBudget() {
      if (idleBytes <= maxIdleBytes) return;
      var leastBusyFirst =
          rows.values().stream()
              .filter(row -> row.sockets == 0)
              .sorted(Comparator.comparingLong(row -> row.published + row.delivered))
              .toList();
      for (Row row : leastBusyFirst) {
        if (idleBytes <= maxIdleBytes / 4 * 3) return;
        rows.remove(row.project);
        idleBytes -= row.heapBytes();
        others.published += row.published;
        others.publishedBytes += row.publishedBytes;
        others.delivered += row.delivered;
        others.socketMillis += row.socketMillis;
      }
    }
  }

  private final List<Stripe> stripes;

  public UsageLedger(long maxBytes) {
    stripes =
        Stream.generate(() -> new Stripe(maxBytes >> STRIPE_BITS)).limit(1 << STRIPE_BITS).toList();
  }

  public void addPublished(String project, int dataBytes) {
    Stripe stripe = stripeOf(project);
    synchronized (stripe) {
      Row row = stripe.rowOf(project);
      row.published++;
      row.publishedBytes += dataBytes;
      stripe.fitBudget();
    }
  }

  /** The row stays in the table until {@link Row#closeSocket}. */
  public Row openSocket(String project, long nowNanos) {
    Stripe stripe = stripeOf(project);
    synchronized (stripe) {
      Row row = stripe.rowOf(project);
      row.socketMillis -= NANOSECONDS.toMillis(nowNanos);
      if (row.sockets++ == 0) stripe.idleBytes -= row.heapBytes();
      return row;
    }
  }

  /** The first few in that order, among the projects whose names pass the test. */
  public List<ProjectUsage> first(
      int count, Comparator<ProjectUsage> order, Predicate<String> names, long nowNanos) {
    var first = new TreeSet<>(order);
    for (Stripe stripe : stripes) {
      List<ProjectUsage> read;
      synchronized (stripe) {
        read = stripe.rows.values().stream().map(row -> row.read(nowNanos)).toList();
      }
      for (var usage : read) {
        if (names.test(usage.project())) first.add(usage);
        if (first.size() > count) first.removeLast();
      }
    }
    return List.copyOf(first);
  }

  /** What was counted for projects that then lost their rows. */
  public ProjectUsage others() {
    var sum = new ProjectUsage(OTHERS, 0, 0, 0, 0);
    for (Stripe stripe : stripes) {
      synchronized (stripe) {
        sum = sum.plus(stripe.others.read(0));
      }
    }
    return sum;
  }

  /** By the high bits of a product, since each stripe's map uses the low ones. */
  private Stripe stripeOf(String project) {
    return stripes.get((project.hashCode() * 0x9E3779B9) >>> (Integer.SIZE - STRIPE_BITS));
  }
}
