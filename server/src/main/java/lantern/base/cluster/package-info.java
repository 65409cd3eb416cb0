/** Names the regions, replicas and lanes, and says who takes charge of which lane. Uses nothing. */
package lantern.base.cluster;
