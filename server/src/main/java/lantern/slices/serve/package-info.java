/**
 * The replica's end. {@code SliceService} takes consumers' links, and a {@code Slicer} for each
 * lane cuts their slices from the log.
 */
package lantern.slices.serve;
