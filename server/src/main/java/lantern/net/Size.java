package lantern.net;

/** Classes of payload, smallest first. A path may carry one and silently drop the next. */
enum Size {
  SMALL,
  FULL,
  JUMBO;

  static Size of(int payloadBytes) {
    if (payloadBytes > 1500) return JUMBO;
    return payloadBytes > 1300 ? FULL : SMALL;
  }
}
