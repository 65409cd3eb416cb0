package lantern.base.cluster;

import java.util.AbstractMap;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A map by region, replica or lane, which grows when the {@link Topology} does. Any thread may read
 * it with no lock. It keeps the order in which keys came, and nothing is ever taken out.
 */
public final class CopyOnWriteMap<K, V> extends AbstractMap<K, V> {
  private volatile Map<K, V> now = new LinkedHashMap<>();

  @Override
  public synchronized @Nullable V put(K key, V value) {
    var next = new LinkedHashMap<>(now);
    V before = next.put(key, value);
    now = next;
    return before;
  }

  @Override
  public @Nullable V get(Object key) {
    return now.get(key);
  }

  @Override
  public boolean containsKey(Object key) {
    return now.containsKey(key);
  }

  @Override
  public Collection<V> values() {
    return Collections.unmodifiableCollection(now.values());
  }

  @Override
  public Set<Map.Entry<K, V>> entrySet() {
    return Collections.unmodifiableMap(now).entrySet();
  }
}
