package lantern.base.log;

import lantern.base.topic.Epoch;

/** A place in a lane. Two copies with the same log id hold the same history up to it. */
public record LogId(Epoch epoch, long position, long chain) {}
