package lantern.node.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.net.URI;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import lantern.base.meter.ProjectUsage;
import lantern.base.topic.Topic;
import lantern.edge.port.protocol.Refusal;
import lantern.edge.port.protocol.Timestamps;
import org.jspecify.annotations.Nullable;

/** Puts a question to every replica and gateway, and adds up their answers. */
public final class ClusterInquiry {
  /** So many projects' names fit in one URL, however long they are. */
  public static final int MAX_NAMED = 32;

  public static final int DEFAULT_CONNECTIONS = 25;
  public static final int MAX_CONNECTIONS = 100;

  private final AdminClient client;
  private final Optional<String> token;

  /** Each process's admin address, by its name. */
  private final Map<String, String> addresses;

  /** When a process last started or left, and so lost its records. Null if none answered. */
  private final @Nullable String lastLoss;

  /** Asks the replicas which gateways there are. */
  public ClusterInquiry(AdminClient client, Optional<String> token) {
    this.client = client;
    this.token = token;
    ClusterView view = client.view(token);
    this.addresses = client.adminAddresses(view);
    this.lastLoss =
        view.regions().stream()
            .flatMap(ClusterInquiry::millisSinceLosses)
            .min(Long::compare)
            .map(millis -> Timestamps.format(view.atEpochMs() - millis))
            .orElse(null);
  }

  private static Stream<Long> millisSinceLosses(ClusterView.RegionView region) {
    var running =
        region.gateways().stream()
            .map(GatewayView::state)
            .filter(it -> it.goneMs() == null)
            .collect(
                Collectors.toMap(ReplicaState.Gateway::gateway, ReplicaState.Gateway::uptimeMs));
    var gone =
        region.states().stream()
            .flatMap(state -> state.departedGateways().stream())
            .filter(it -> !running.containsKey(it.gateway()))
            .flatMap(it -> Stream.ofNullable(it.goneMs()));
    return Stream.of(
            region.states().stream().map(ReplicaState::uptimeMs), running.values().stream(), gone)
        .flatMap(Function.identity());
  }

  /** For {@code /v1/cluster/connections}. */
  ConnectionsView connections(URI url) throws Refusal {
    var query = AdminQuery.of(url, "sub", "topic", "limit");
    return connections(
        query.text("sub").orElse(""),
        query.topic().map(Topic::name).orElse(""),
        query.count("limit", DEFAULT_CONNECTIONS, MAX_CONNECTIONS));
  }

  /** An empty user or topic stands for any. */
  public ConnectionsView connections(String sub, String topic, int limit) {
    String path =
        "/v1/connections?sub=%s&topic=%s&limit=".formatted(encode(sub), encode(topic)) + limit;
    return gather(
        path,
        ConnectionsView.class,
        ConnectionsView.NONE.forgetting(lastLoss),
        (sum, more) -> sum.plus(more, limit),
        ConnectionsView::lacking);
  }

  /** For {@code /v1/cluster/usage}. */
  UsageView usage(URI url) throws Refusal {
    var query = AdminQuery.of(url, "after", "project", "busiest", "limit");
    var named = query.texts("project");
    if (named.size() > MAX_NAMED)
      throw Refusal.badRequest("name at most " + MAX_NAMED + " projects");
    if (!named.isEmpty()) return usageOf(named);
    int count = query.count("busiest", 0, MAX_NAMED);
    if (count > 0) return busiest(count);
    return usageAfter(
        query.text("after").orElse(""), query.count("limit", 100, SupportRoutes.MAX_LIMIT));
  }

  public UsageView allUsage() {
    var projects = new ArrayList<ProjectUsage>();
    var unanswered = new LinkedHashSet<Unanswered>();
    for (String after = ""; ; ) {
      var page = usageAfter(after, SupportRoutes.MAX_LIMIT);
      projects.addAll(page.projects());
      unanswered.addAll(page.unanswered());
      if (!(page.next() instanceof String next))
        return new UsageView(projects, null, page.others(), List.copyOf(unanswered));
      after = next;
    }
  }

  private UsageView usageAfter(String project, int limit) {
    return usagePage("after=" + encode(project) + "&limit=" + limit, limit);
  }

  public UsageView usageOf(List<String> projects) {
    return usagePage(
        projects.stream().map(it -> "project=" + encode(it)).collect(Collectors.joining("&")),
        projects.size());
  }

  /**
   * Picks them from each process's own busiest, and then asks every process for its part of them.
   */
  public UsageView busiest(int count) {
    var picked = usagePage("busiest=" + 4 * count, Integer.MAX_VALUE).busiest(count);
    if (picked.projects().isEmpty()) return picked;
    var whole = usageOf(picked.projects().stream().map(ProjectUsage::project).toList());
    var silent = Stream.concat(picked.unanswered().stream(), whole.unanswered().stream());
    return whole.busiest(count).lacking(silent.distinct().toList());
  }

  private UsageView usagePage(String query, int limit) {
    return gather(
        "/v1/usage?" + query,
        UsageView.class,
        UsageView.NONE,
        (sum, more) -> sum.plus(more, limit),
        UsageView::lacking);
  }

  /** Each answer is added as it comes, so that they are not all held at once. */
  private <T> T gather(
      String path,
      Class<T> type,
      T none,
      BinaryOperator<T> add,
      BiFunction<T, List<Unanswered>, T> finish) {
    var sum = new AtomicReference<>(none);
    var asked = new ArrayList<CompletableFuture<Optional<Unanswered>>>();
    addresses.forEach(
        (process, address) ->
            asked.add(
                client
                    .get(address, path, token, type, answer -> sum.accumulateAndGet(answer, add))
                    .thenApply(error -> error.map(why -> new Unanswered(process, why)))));
    var unanswered = asked.stream().flatMap(it -> it.join().stream()).toList();
    return finish.apply(requireNonNull(sum.get()), unanswered);
  }

  private static String encode(String text) {
    return URLEncoder.encode(text, UTF_8);
  }
}
