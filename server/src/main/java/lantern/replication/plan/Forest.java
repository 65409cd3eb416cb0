package lantern.replication.plan;

/**
 * The trees of one lane's stripes, laid over each other. A region passes on only what it has stored
 * in order, so it must not wait for any stripe from a region that waits for one of its own.
 */
final class Forest {
  /** [from][to]: some entry passes through the one, and later the other. */
  private final boolean[][] feeds;

  /**
   * @param trees as {@link TreeSearch} has them
   */
  Forest(int[][] trees) {
    int regions = trees[0].length;
    feeds = new boolean[regions][regions];
    for (int[] tree : trees)
      for (int to = 0; to < regions; to++) feeds[tree[to]][to] |= tree[to] != to;
    for (int via = 0; via < regions; via++)
      for (boolean[] from : feeds)
        for (int to = 0; to < regions; to++) from[to] |= from[via] && feeds[via][to];
  }

  boolean feeds(int from, int to) {
    return feeds[from][to];
  }

  boolean hasLoop() {
    for (int region = 0; region < feeds.length; region++) if (feeds[region][region]) return true;
    return false;
  }
}
