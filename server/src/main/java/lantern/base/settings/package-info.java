/** The settings that each home keeps in its log. */
package lantern.base.settings;
