package lantern.base.meter;

import java.util.concurrent.atomic.LongAdder;

/** What revoking has done in this process since it started. */
public final class RevocationMeters {
  /** Calls that every home stored. */
  public final LongAdder stored = new LongAdder();

  /** Calls that some home did not store. */
  public final LongAdder incomplete = new LongAdder();

  /** Connections that were ended, and requests that were refused. */
  public final LongAdder refused = new LongAdder();

  /** Heads that were read for a token which the recent notices could not vouch for. */
  public final LongAdder lookups = new LongAdder();
}
