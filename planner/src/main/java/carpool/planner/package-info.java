/**
 * Predicts a night and chooses how to run it. The {@link carpool.planner.Planner} tries each number
 * of pods and of copies, and a {@link carpool.planner.Forecast} turns each try into a {@link
 * carpool.planner.Plan}. A running pool chooses each stage's r by the same {@link
 * carpool.planner.Prices}.
 *
 * <p>All is in closed form: no batch, group or chunk is ever enumerated. journal/planner.md has the
 * model and its errors.
 */
package carpool.planner;
