/**
 * Plans each lane's relay tree from what the links can carry, as a link-state protocol does.
 *
 * <p>Every replica measures its incoming links ({@code Meter}). One replica of each region adds
 * those up into a {@code LinkState}, and floods it to the other regions ({@code Routing}). One of
 * them runs the {@code Planner}, which learns each {@code Capacity} and looks for better trees
 * ({@code TreeSearch}). Its {@code RoutePlan} is only advice: the relay alone keeps the trees safe.
 *
 * <p>Runs on the core thread. Uses {@code peer} and {@code wan}; touches no socket, file or clock.
 */
package lantern.replication.plan;
