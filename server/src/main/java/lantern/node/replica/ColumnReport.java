package lantern.node.replica;

import java.util.List;
import lantern.base.cluster.Column;

/**
 * What a replica keeps of the other homes' lanes, and what it hears that its neighbours keep.
 *
 * @param surplusLanes how many of other columns it has yet to delete
 * @param wholeKeepers for each column, itself included
 * @param isNeeded its column would have too few whole keepers without it
 */
public record ColumnReport(
    Column column,
    boolean isWhole,
    int surplusLanes,
    List<Integer> wholeKeepers,
    boolean isNeeded) {}
