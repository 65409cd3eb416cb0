package lantern.replication.health;

/** How closely one replica follows a neighbour. The order is part of the peer format. */
public enum Attention {
  /** Nothing of its own depends on the neighbour, so a slow beat will do. */
  RESTING,

  /** One of the two leads or pulls for the other, so it needs the fast beat. */
  WATCHING,

  /** Duties may be about to move, so it also needs fresh statuses. */
  ALERT
}
