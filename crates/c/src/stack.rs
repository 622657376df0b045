//! Most coroutines show by their stack, which is not the thread's own.

use std::mem::MaybeUninit;
use std::ops::Range;

thread_local! {
    /// For the main thread, finding this reads a file.
    static OWN_STACK: Option<Range<usize>> = own_stack();
}

fn own_stack() -> Option<Range<usize>> {
    let (mut attributes, mut start, mut size) = (MaybeUninit::uninit(), std::ptr::null_mut(), 0);
    // SAFETY: the attributes are used only once the first call has filled them.
    let is_known = unsafe {
        if libc::pthread_getattr_np(libc::pthread_self(), attributes.as_mut_ptr()) != 0 {
            return None;
        }
        let code = libc::pthread_attr_getstack(attributes.as_ptr(), &mut start, &mut size);
        libc::pthread_attr_destroy(attributes.as_mut_ptr());
        code == 0
    };
    is_known.then(|| start.addr()..start.addr() + size)
}

/// False proves nothing, since a coroutine's stack may be a part of the thread's.
pub(crate) fn is_on_other_stack() -> bool {
    let local = 0_u8;
    OWN_STACK.with(|own| own.as_ref().is_some_and(|it| !it.contains(&(&raw const local).addr())))
}
