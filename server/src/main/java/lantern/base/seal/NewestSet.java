package lantern.base.seal;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/** A set that forgets its oldest members when it is full. It is for one thread at a time. */
public final class NewestSet<T> {
  private final int capacity;
  private final SequencedSet<T> members = new LinkedHashSet<>();

  public NewestSet(int capacity) {
    this.capacity = capacity;
  }

  public void add(T member) {
    members.addLast(member);
    if (members.size() > capacity) members.removeFirst();
  }

  public boolean contains(T member) {
    return members.contains(member);
  }

  public void clear() {
    members.clear();
  }
}
