package lantern.edge.port.publishing;

import java.util.Arrays;
import java.util.List;
import lantern.base.access.TokenLimits;
import lantern.base.admission.Draft;
import lantern.base.admission.Outcome;
import lantern.base.meter.UsageLedger;
import lantern.base.topic.Topic;
import lantern.edge.delivery.ErrorCode;
import lantern.edge.port.limits.ClientAdmission;
import lantern.edge.port.protocol.Refusal;

/** What a request counts for: against its token's limits, and then in its projects' usage. */
final class PublishBill {
  private final UsageLedger usage;
  private final int[] dataBytes;

  /** Refuses a request that is past its token's limits. */
  PublishBill(List<Draft> drafts, TokenLimits limits, ClientAdmission admission) throws Refusal {
    usage = admission.meters.usage;
    dataBytes = new int[drafts.size()];
    Arrays.setAll(dataBytes, i -> drafts.get(i).data().length);
    if (!limits.limitsPublishing()) return;
    long bytes = Arrays.stream(dataBytes).sum();
    var bar = admission.tokenRates.tryTake(limits, drafts.size(), bytes, admission.doorNanos());
    if (bar.isPresent()) throw new Refusal(ErrorCode.TOKEN_LIMIT, bar.get());
  }

  void settle(List<Topic> topics, List<Outcome> outcomes) {
    for (int i = 0; i < outcomes.size(); i++) {
      if (outcomes.get(i) instanceof Outcome.Stored stored && !stored.duplicate()) {
        usage.addPublished(topics.get(i).project(), dataBytes[i]);
      }
    }
  }
}
