package meta

// HomesXattr is the attribute of the root in which gateways record which volumes are genuine.
const HomesXattr = "system.ledgerline.homes"
