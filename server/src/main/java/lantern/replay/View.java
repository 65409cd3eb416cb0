package lantern.replay;

import lantern.topic.Cursor;

/**
 * A topic and its lane at one moment.
 *
 * @param resetSeq the number of the topic's last reset, or 0
 * @param runs also names the lane's history: a lane that is replaced gets new ones
 * @param clockMillis the lane's clock
 */
public record View(Cursor head, long resetSeq, long expiredThrough, long clockMillis, Runs runs) {}
