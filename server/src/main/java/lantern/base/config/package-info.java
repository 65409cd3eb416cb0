/** The config file: its settings as records, and a reader whose errors name the line at fault. */
package lantern.base.config;
