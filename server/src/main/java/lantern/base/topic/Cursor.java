package lantern.base.topic;

/** "I have this topic up to and including {@code seq}". */
public record Cursor(Epoch epoch, long seq) {
  @Override
  public String toString() {
    return epoch + "-" + seq;
  }
}
