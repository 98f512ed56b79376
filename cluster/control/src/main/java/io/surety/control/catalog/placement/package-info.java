/** Chooses nodes for new parts, and refuses what would not fit. */
package io.surety.control.catalog.placement;
