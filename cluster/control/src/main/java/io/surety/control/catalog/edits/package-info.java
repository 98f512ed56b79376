/** What users and the controller do to the catalog, as pure changes to a draft. */
package io.surety.control.catalog.edits;
