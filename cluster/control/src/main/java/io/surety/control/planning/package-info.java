/** What the controller decides from each survey: where replicas move, and which tasks give way under overload. */
package io.surety.control.planning;
