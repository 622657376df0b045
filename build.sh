for p in sim ops sqlite programs https service models dev supervisor pack check succession time channel; do grep -q "name = \"tallyguard-$p\"" Cargo.lock && C="$C --config profile.release.package.tallyguard-$p.opt-level=0"; done
CARGO_PROFILE_RELEASE_LTO=false cargo build -q --release -p tallyguard --bins $C --config profile.release.package.tallyguard.opt-level=1 && sync
