/** The types and formats that every other layer shares. It uses no other layer. */
package lantern.base;
