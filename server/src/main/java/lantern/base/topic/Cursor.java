package lantern.base.topic;

/** "I have this topic up to and including {@code seq}". */
public record Cursor(Epoch epoch, long seq) {
  /** See {@link Epoch#renamedFor}. */
  public Cursor renamedFor(Topic topic) {
    return new Cursor(epoch.renamedFor(topic), seq);
  }

  @Override
  public String toString() {
    return epoch + "-" + seq;
  }
}
