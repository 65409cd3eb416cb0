package lantern.base.meter;

import java.util.concurrent.atomic.LongAdder;

/** What presence does in this process. */
public final class PresenceMeters {
  /** Those that it lists now, with the ones whose connection was lately lost. */
  public final LongAdder members = new LongAdder();

  /** Notes that a lane's leader took. */
  public final LongAdder notesTaken = new LongAdder();

  /** Notes that were refused or got no answer. Their news is sent again. */
  public final LongAdder notesFailed = new LongAdder();

  /** Rosters that were written to members' sockets. */
  public final LongAdder rosters = new LongAdder();
}
