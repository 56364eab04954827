/**
 * Runs programs' processes under a daemon, and keeps what they and their driver have said, so that
 * a program outlives its driver. See journal/programs-outlive-their-driver.md.
 */
package carpool.node.program;
