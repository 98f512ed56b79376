package io.surety.control.catalog;

/**
 * The directories that a node has joined on.
 *
 * @param whole the token of the last that caught up. That one stays good until another has, so a start on a wrong one loses nothing.
 * @param latest that of the last to join
 * @param version at which that joined, or caught up
 */
public record Enrolment(String node, Token whole, Token latest, long version) {}
