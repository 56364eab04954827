/** Keeps connections that have not authenticated from using up a server's resources. */
package carpool.link.security;
