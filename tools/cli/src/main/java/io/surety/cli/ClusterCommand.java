package io.surety.cli;

import picocli.CommandLine.Command;

@Command(name = "cluster", description = "Run a cluster on this machine.", subcommands = ClusterUpCommand.class)
final class ClusterCommand {}
