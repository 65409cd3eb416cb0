package lantern.edge.delivery;

import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A set that costs one reference a member, because each member remembers its own place. */
final class Bag<T extends Bag.Member> {
  /** Belongs to at most one bag. */
  abstract static class Member {
    private int place;
  }

  private Member[] members = new Member[2];
  private int size;

  void add(T member) {
    if (size == members.length) members = Arrays.copyOf(members, size + size / 2);
    ((Member) member).place = size;
    members[size++] = member;
  }

  /** The last member takes its place. */
  void remove(Member member) {
    Member last = members[--size];
    last.place = member.place;
    members[member.place] = last;
    members[size] = null;
  }

  static int placeOf(Member member) {
    return member.place;
  }

  /** Up to so many members, evenly spaced. */
  Stream<T> spread(int atMost) {
    int count = Math.min(atMost, size);
    return IntStream.range(0, count).mapToObj(i -> get((int) ((long) i * size / count)));
  }

  int size() {
    return size;
  }

  @SuppressWarnings("unchecked") // Only add stores members.
  T get(int place) {
    return (T) members[place];
  }
}
