package lantern.replication.wan;

/** How a message counts against its link's rate. */
public enum Priority {
  /** Small, sent whether or not the link is ready, and not counted. */
  CONTROL,
  /** Data that has only just come to be. It is paced only on a link that has been found full. */
  FRESH,
  /** Data that has waited. It gets the granted rate. */
  BACKLOG
}
