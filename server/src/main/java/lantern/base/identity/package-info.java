/** The names by which a token can be revoked, for cores that know nothing else of tokens. */
package lantern.base.identity;
