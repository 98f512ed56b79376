/** What only the control group's leader does: it commits changes, surveys the nodes, and acts on what it finds. */
package io.surety.control.controller;
