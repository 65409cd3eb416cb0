/** Topics, cursors and events, and the narrow view of them that a gateway gets. */
package lantern.base.topic;
